#cloud-config
# A node of the domain "east", from an image that has the causeway package.
# Whoever can read an instance's user data can join the domain: revoke it after the burst.
users:
  - default
  - name: causeway
    system: true
write_files:
  - path: /etc/causeway/cluster.toml
    encoding: b64
    content: BASE64_OF_CLUSTER_TOML
  - path: /etc/causeway/credentials/east/agent.pem
    encoding: b64
    content: BASE64_OF_AGENT_PEM
    permissions: "0600"
  - path: /etc/causeway/agent.env
    content: DOMAIN=east
runcmd:
  - [/usr/share/causeway/allow-namespaces]
  - [systemctl, enable, --now, causeway-agent]
  # On a spot machine, add this with aws, google or azure:
  # - [systemctl, enable, --now, causeway-spot@aws]
