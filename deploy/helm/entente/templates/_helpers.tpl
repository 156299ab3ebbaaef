{{/* Most of these take a list: the root, a role, and perhaps the number of a node. */}}

{{/* A node, its pod and its Secret all have this name. Without a number, it is that of the role's StatefulSet and Service. */}}
{{- define "entente.name" -}}
{{ prepend (rest .) (first .).Release.Name | join "-" }}
{{- end }}

{{- define "entente.host" -}}
{{ include "entente.name" . }}.{{ include "entente.name" (initial .) }}.{{ (first .).Release.Namespace }}.svc.{{ (first .).Values.clusterDomain }}
{{- end }}

{{- define "entente.labels" -}}
app.kubernetes.io/name: entente
app.kubernetes.io/instance: {{ (first .).Release.Name }}
app.kubernetes.io/component: {{ index . 1 }}
{{- end }}

{{/* The zone of a store, if any. */}}
{{- define "entente.zone" -}}
{{ $number := last . }}
{{- with (first .).Values.stores.zones }}{{ index . (mod $number (len .) | int) }}{{ end }}
{{- end }}

{{/* What every pod has. It takes the root. */}}
{{- define "entente.pod" -}}
automountServiceAccountToken: false
enableServiceLinks: false
securityContext:
  runAsNonRoot: true
  runAsUser: 65532
  runAsGroup: 65532
  fsGroup: 65532
  fsGroupChangePolicy: OnRootMismatch
  seccompProfile: {type: RuntimeDefault}
{{- with .Values.image.pullSecrets }}
imagePullSecrets: {{ toJson . }}
{{- end }}
{{- end }}

{{/* What every container has. It takes the root. */}}
{{- define "entente.container" -}}
name: entente
image: {{ printf "%s:%s" .Values.image.repository (.Values.image.tag | default .Chart.AppVersion) | quote }}
securityContext:
  allowPrivilegeEscalation: false
  readOnlyRootFilesystem: true
  capabilities: {drop: [ALL]}
{{- end }}

{{/*
A StatefulSet's pods all have the same volumes, so one holds a folder for each node, and a container mounts only its own.
It takes the root, a role and the numbers of the nodes. A Secret may be missing, and so may all but its first three files.
*/}}
{{- define "entente.folders" -}}
name: folders
projected:
  defaultMode: 0440
  sources:
    {{- range last . }}
    {{- $node := include "entente.name" (append (initial $) .) }}
    - secret:
        name: {{ $node }}
        optional: true
        items:
          {{- range list "node.toml" "node.key" "documents" "replaces" "api.pem" "api.key" }}
          - {key: {{ . }}, path: {{ $node }}/{{ . }}}
          {{- end }}
    {{- end }}
{{- end }}

{{/* The claim on a store's data or state. It takes that volume's values. */}}
{{- define "entente.claim" -}}
accessModes: [ReadWriteOnce]
resources: {requests: {storage: {{ .size }}}}
{{- with .storageClass }}
storageClassName: {{ . }}
{{- end }}
{{- end }}
