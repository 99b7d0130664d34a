# Listings had the `STORE.part-NODE` directories

Cases: sites-local-listing-shows-store-parts, workflows-local-listing-shows-store-parts. Found by model testers of the parts `sites` and `workflows`.

**Symptom.** Under `local`, each node listed its own parts beside the stores.

**Cause.** The view hid parts only inside another store.

**Fix.** It hides them in every directory. [The notes of local publications](bug-sites-local-listing-shows-later-outputs.md) hide those of later stores.

**Cost.** None.
