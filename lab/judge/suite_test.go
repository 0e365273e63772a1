package judge_test

//suite:tree quick cores=2
