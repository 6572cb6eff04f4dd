# A lost cluster leaves its claims

**Harm:** refused jobs. **Status:** a documented limit. **Found by:** a review of the code and the manual.

**How it showed.** Later jobs are refused in the folders that a lost or restored cluster had claimed, until a person removes the claim.

**Why it stays.** A lost cluster looks like a paused one, whose job may yet publish. [The manual](../../docs/output.md#abandoned-claims) says how to free a folder. A command for that would be a new feature, and would decide nothing more. Nothing was built.
