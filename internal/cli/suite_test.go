package cli_test

//suite:tree quick cores=2
