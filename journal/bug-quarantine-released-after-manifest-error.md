# Intact log files were deleted after a read error of the manifest

**Found by** an independent tester (a model).

**How it showed.** Five peers started with temporary read errors on the manifest and the log files. When the errors ended, they deleted
those files, and 20 of 20 values were lost.

**Cause.** With no readable header, the salvage drew a new salt. The restoration parsed the quarantined files with the manifest's salt,
found no frame, and took that for an empty file. The store's tests could not show it, because their runtime always drew the same number.

**Fix.** A log file is parsed with the salt of its own first intact header. A file that is not empty, and in which no frame or block is
recognized, counts as unread and stays in quarantine.

**The same mistake elsewhere.** A salvage without a manifest took the salt of the oldest log file for all of them. After an earlier
salvage had drawn another, it would have dropped the newer files' frames. It now uses each file's own.

**Tests.** `quarantine::fragments_return_after_a_salvage_that_could_read_no_file` and `log_file_without_a_recognizable_frame_is_kept`.
