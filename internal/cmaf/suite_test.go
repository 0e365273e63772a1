package cmaf_test

//suite:tree quick virtual
