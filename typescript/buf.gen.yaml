version: v2
clean: true
inputs:
  - directory: ../crates/gateway/proto
plugins:
  - local: protoc-gen-ts_proto
    out: src/generated
    opt:
      - env=node
      - forceLong=bigint
      - useOptionals=messages
      - outputServices=grpc-js
      - outputJsonMethods=false
      - outputPartialMethods=false
      - comments=false
