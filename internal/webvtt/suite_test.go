package webvtt_test

//suite:tree quick virtual
