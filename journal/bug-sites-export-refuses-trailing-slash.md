# `reprise export` refused a new store whose path ends with a slash

Case: sites-export-refuses-trailing-slash. Found by a model tester of the part `sites`. It fails on 0.4.0 too.

**Symptom.** "cannot rename: Invalid argument", and an empty directory stayed.

**Cause.** The staging directory was created inside the target.

**Fix.** `write_store` removes trailing slashes, as `save_fields` does.

**Cost.** None.
