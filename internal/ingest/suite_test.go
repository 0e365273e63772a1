package ingest_test

//suite:tree quick cores=2
