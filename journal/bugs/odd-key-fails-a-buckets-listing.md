# One odd key failed every listing of its folder in a bucket

**Harm:** a folder could be neither listed nor cleaned. **Status:** fixed. **Found by:** the review that listed the known bugs.

**How it showed.** A key such as `a//b` failed the listing of each folder above it. The retention and the removal of a job's files both begin with such a listing.

**Cause.** `object_store` refuses a whole page for one key that it cannot name. Only the listing of an input took such keys out first.

**Fix.** All listings of a bucket go through that one. An odd key is listed, so its folder is not taken for empty, and deletions pass over it.

**Test.** `an_odd_key_shows_in_its_folder_and_holds_up_no_listing_or_deletion`.

**Cost.** Each page of a listing is copied once more.
