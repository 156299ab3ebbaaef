{{- if gt (int .Values.stores.new) (int .Values.stores.count) }}{{ fail "stores.new is over stores.count" }}{{ end -}}
# The file for "entente found". No pod reads it.
apiVersion: v1
kind: ConfigMap
metadata:
  name: {{ .Release.Name }}-nodes
data:
  nodes.toml: |
    {{- range $i := until (int .Values.stores.count) }}
    {{- $store := list $ "store" $i }}
    [[store]]
    name = {{ include "entente.name" $store | quote }}
    zone = {{ include "entente.zone" $store | quote }}
    address = "{{ include "entente.host" $store }}:7401"
    {{- if lt $i (len $.Values.stores.urls) }}
    url = {{ index $.Values.stores.urls $i | quote }}
    {{- else }}
    url = "https://{{ include "entente.host" $store }}:7400"
    {{- end }}
    api = ":7400"
    data = "/var/lib/entente/data"
    state = "/var/lib/entente/state"
    {{- end }}
    {{- range $i := until (int .Values.gateways.count) }}
    {{- $gateway := list $ "gateway" $i }}
    [[gateway]]
    name = {{ include "entente.name" $gateway | quote }}
    address = "{{ include "entente.host" $gateway }}:7401"
    {{- if $.Values.gateways.linkService }}
    link = ":7402"
    {{- end }}
    {{- range $.Values.gateways.partners }}
    [[gateway.partner]]
    network = {{ .network | quote }}
    address = {{ .address | quote }}
    {{- end }}
    {{- end }}
