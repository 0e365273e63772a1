package android.content;

/** Stands in for Android's, which the binding only names. */
public class Context {}
