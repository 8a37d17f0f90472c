# An archive in a directory renamed an object before syncing it

**Found by** a model's reading of `object_store` 0.12.5 against `ObjectStorage::write_object`. It was not reproduced.

**Symptom.** A power loss between the rename and the sync could leave an empty file in place of both versions of an object. The manifest is replaced all the time.
ext4 usually hides this, because it flushes a file that replaces another.

**Cause.** `LocalFileSystem::put` writes a temporary file and renames it, without any sync. The archiver synced afterwards, which is durable but not atomic.

**Fix.** For a directory, the archiver writes, syncs and renames the file itself.

**Test.** None cuts the power under a real directory. `a_replaced_file_has_the_usual_permissions_and_no_temporary_copy` covers the new write.
