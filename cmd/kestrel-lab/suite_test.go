package main_test

//suite:package own-process takes=1m
