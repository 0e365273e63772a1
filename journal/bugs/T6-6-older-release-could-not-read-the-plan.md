# After a rollback, the stored plan could not be read

Found by a tester. Plans named a sender for every link, under a tag that earlier releases do not know, even in a venue with no edges.
They now name those of shared links alone, so such a venue's records are as they were.
