package rig_test

//suite:tree quick cores=2
