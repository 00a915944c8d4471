/** The gateway's messages, which `npm run build` generates from gateway.proto. */
export * from "./generated/leasehold/v1/gateway.js";
