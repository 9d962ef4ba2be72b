# Makes deploy/openapi.json from what protoc-gen-swagger says of the module, and adds the routes that have no .proto file.
# lab/internal/openapi holds the result against the code.

def ref($name): {"$ref": "#/components/schemas/\($name)"};
def json($schema): {"application/json": {schema: $schema}};
def text($type): {($type): {schema: {type: "string"}}};
def server($port; $what): {url: "{address}", description: $what, variables: {address: {default: "http://localhost:\($port)"}}};
def get($id; $tag; $servers; $summary; $content):
  {servers: $servers, get: {operationId: $id, tags: [$tag], summary: $summary, responses: {"200": {description: "The answer.", content: $content}}}};
def field($type; $description): {type: $type, description: $description};
def int64($description): field("string"; $description) + {format: "int64"};
def time($description): field("string"; $description) + {format: "date-time"};

# The gateway writes null for a message, a time or bytes that are unset.
def or_null:
  if has("$ref") then {anyOf: [{"$ref": .["$ref"]}, {type: "null"}]} + del(.["$ref"])
  elif .format == "date-time" or .format == "byte" then .type = [.type, "null"]
  else . end;

server(1317; "A node's REST server") as $rest
| server(26657; "A node's RPC") as $rpc
| server(26660; "A node's prometheus_listen_addr") as $metrics
| server(3002; "A courier's status_addr") as $courier
| server(3003; "changeover serve") as $page
| walk(if type == "object" and has("$ref") then .["$ref"] |= sub("definitions"; "components/schemas") else . end)
| {
  openapi: "3.1.0",
  info: {
    title: "changeover",
    version: "v1",
    description: "The routes that changeover adds to those of CometBFT and the Cosmos SDK.",
    license: {name: "Apache 2.0", identifier: "Apache-2.0"}
  },
  paths: ((map(.paths) | add | map_values({servers: [$rest], get: (.get
    | .tags = ["Module"]
    | .parameters = [.parameters[]? | {name, "in": .["in"], required, description, schema: del(.name, .["in"], .required, .description)} | del(.description | nulls)]
    | .responses[] |= {description, content: json(.schema)}
  )})) + {
    "/changeover_node": get("Node"; "Node"; [$rpc]; "What a node says of itself, even before it has any state.";
      json({type: "object", properties: {jsonrpc: {const: "2.0"}, id: {type: "integer"}, result: ref("NodeStatus")}})),
    "/status": get("Courier"; "Courier"; [$courier]; "The state of each thing that a courier looks after.";
      json({type: "array", items: ref("CourierStatus")})),
    "/metrics": get("Metrics"; "Monitoring"; [$metrics, $courier, $page]; "Figures for Prometheus."; text("text/plain")),
    "/": get("Page"; "Monitoring"; [$page]; "The live page."; text("text/html")),
    "/view.json": get("View"; "Monitoring"; [$page]; "What the live page draws. Its form may change: programs should run `changeover status --json`."; json({type: "object"}))
  }),
  components: {schemas: ((map(.definitions) | add | map_values(if has("properties") then .properties[] |= or_null else . end)) + {
    "google.protobuf.Any": {type: "object", properties: {"@type": field("string"; "The type's URL. Its fields follow.")}, additionalProperties: true},
    NodeStatus: {type: "object", properties: {
      stage: field("string"; "In order: joining, catching_up, filling_archive, uncounted or ready."),
      height: int64("The last block that the node has executed."),
      vouched: int64("The last block whose state and results it serves."),
      stalled: field("boolean"; "Set while a third of the power says that no later block is decided, though one is late."),
      state_bytes_fetched: int64("The state that this process has fetched."),
      state_bytes_total: int64("The state that it has to fetch in all."),
      state_bytes_served: int64("The state that it has served to others."),
      any_order: field("boolean"; "Whether a broadcast that comes ahead of its account's earlier ones waits for them."),
      may_leave: field("boolean"; "Set once the chain needs nothing more of this validator."),
      uncounted: field("string"; "Why the chain does not count this node's key as ready."),
      signing: {type: "object", properties: {
        cause: field("string"; "A word, such as no_quorum, while signatures are withheld."),
        reason: field("string"; "The cause, in words."),
        present_power: int64("The power that has shown that it is at this node's height."),
        total_power: int64("The power of the whole set."),
        standby: field("boolean"; "Set while another node holds the key's lease, and is seen to be at work."),
        override: field("string"; "The position that an operator would name to make the key sign after it, if one would be taken.")
      }}
    }},
    CourierStatus: {type: "object", properties: {
      chain: field("string"; "The chain's id."),
      subject: field("string"; "Such as \"client 07-tendermint-0\" or \"provider channel\"."),
      risk: field("string"; "A word, such as no_funds. It is absent if all is well."),
      detail: field("string"; "The risk, in words."),
      since: time("When the risk last changed."),
      paid: field("integer"; "Transactions that this process has got through, packets aside."),
      height: field("integer"; "A client's newest height."),
      expires: time("When a client expires."),
      rescued: field("integer"; "Packets, acknowledgements and timeouts that this process has carried."),
      gas_spent: field("integer"; "What a budget was charged in the last 24 hours."),
      gas_limit: field("integer"; "What a budget may now be charged in 24 hours.")
    }}
  })}
}
