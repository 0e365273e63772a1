package main_test

//suite:package own-process
