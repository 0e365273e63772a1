# T54-10: `init` took endpoints of etcd that nobody could dial

An independent test gave it an empty item, two URLs in one, a trailing space and port 237900. The controllers then never reached a store.

**Cause.** Nothing checked that key.

**Fix.** `init` does. A running node does not, so no file that it has been using stops it.

**Test.** `TestEndpointsThatNobodyCanDialAreRefused`
