# A start reads the newest data, and a scan reads the rest

A node of 639ee01 read all its data before it was ready, which took 78 s for each day of an idle validator's age. Every read
checks its own checksum, so no answer depended on that scan. It is now bounded at the start, and resumes in the background.
