# T44-4: a refused certificate of etcd was named nowhere

An independent test of etcd over TLS found it. etcd's client turns the failure into "deadline exceeded".

**Fix.** `/readyz` and the status give gRPC's own word on the last call.

**Test.** `TestACertificateOfEtcdThatIsRefusedIsNamed`.
