# G-42 An upgrade kept the old image's `/var`

Status: fixed.

An independent test of the operator's tools found it. A store that is installed under `/var/lib` went on running the old release, and a new one that drops writes passed.

The writable directories are copies of the first image, and only the read-only mounts were replaced. Outside `/data` and the volumes, each file or link that is still as the old image has it is removed, and the new image's are copied.

The test is `an_upgrade_replaces_what_the_old_image_had_in_var`. The fix caused [G-112](G-112-upgrade-replaces-files-of-the-stores-data.md) and [G-113](G-113-upgrade-keeps-the-old-images-directories.md).
