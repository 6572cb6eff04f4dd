# On S3, an incomplete upload of the output folder's own marker made the coordinator panic

**Harm:** hang. **Status:** fixed. **Found by:** a reader of the code, during the fixes.

**How it showed.** Found during the fixes, by reading. If another program had begun a multipart upload with the key `OUTPUT/`, each coordinator
that claimed or released that output panicked.

**Cause.** A listing gives such an upload the path of the folder itself, and the coordinator cut a slash and a name from it that it does not have.

**Fix.** The upload is ignored, since a marker adds no file to the output.

**Test.** `an_upload_of_the_folders_own_marker_stops_no_coordinator`. It has not been tried on a real server.

**Cost.** None.
