module github.com/kestrel-fabric/kestrel

go 1.26.8

require github.com/alecthomas/kong v1.17.0 // indirect
