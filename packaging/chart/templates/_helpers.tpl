{{/* Every server by its name, with its defaults, role and labels. */}}
{{- define "tallylog.servers" -}}
{{- $v := .Values }}
{{- $servers := dict }}
{{- range $role, $entries := dict "voter" (dict "" $v.voter) "store" $v.stores "relay" $v.relays "gateway" $v.gateways "archiver" $v.archivers }}
  {{- range $key, $entry := $entries }}
    {{- $name := list $.Release.Name $role $key | compact | join "-" }}
    {{- if gt (len $name) 52 }}{{ fail (printf "the name %s is over the 52 characters that a StatefulSet can have" $name) }}{{ end }}
    {{- $labels := dict "app.kubernetes.io/component" $role "tallylog/server" $name | merge (include "tallylog.labels" $ | fromYaml) }}
    {{- $s := mergeOverwrite (deepCopy $v.defaults.all) (get $v.defaults $role | deepCopy) (deepCopy $entry) (dict "name" $name "role" $role "labels" $labels) }}
    {{- if eq $role "store" }}{{ $_ := set $s "secret" $v.voter.secret }}{{ end }}
    {{- if and $s.task (ne $role "voter") }}{{ fail (printf "%s has a task, which only the voter can" $name) }}{{ end }}
    {{- $needs := dict "voter" (list "address" "secret") "store" (list "address") "relay" (list "address" "secret") "gateway" (list "address" "secret" "tlsSecret") "archiver" (list "secret") }}
    {{- range get $needs $role }}{{ $_ := required (printf "%s needs the value %s" $name .) (get $s .) }}{{ end }}
    {{- $_ := set $servers $name $s }}
  {{- end }}
{{- end }}
{{- toJson $servers }}
{{- end }}

{{- define "tallylog.labels" -}}
app.kubernetes.io/name: tallylog
app.kubernetes.io/instance: {{ quote .Release.Name }}
{{- end }}

{{/* The files of a server's /settings. This and the next take the chart's context, with the server as .server. */}}
{{- define "tallylog.files" -}}
{{- $s := .server }}
{{- $toml := dict "cluster" "cluster.toml" "member" (required "give the member's name as the value member" .Values.member) "certificate" "/identity/tls.crt" "key" "/identity/tls.key" }}
{{- with .Values.fingerprint }}{{ $_ := set $toml "fingerprint" . }}{{ end }}
{{- if has $s.role (list "voter" "store" "relay") }}{{ $_ := merge $toml (dict "listen" ":7400" "metrics" "0.0.0.0:7450") }}{{ end }}
{{- if has $s.role (list "store" "relay") }}{{ $_ := set $toml "advertise" $s.address }}{{ end }}
{{- if has $s.role (list "voter" "store") }}
  {{- $_ := set $toml "data" "/data/tallylog" }}
  {{- if include "tallylog.s3Secret" . }}{{ $_ := set $toml "s3" "/s3/s3.toml" }}{{ end }}
{{- end }}
{{- if eq $s.role "voter" }}{{ $_ := set $toml "state" "/state/tallylog" }}{{ end }}
{{- range keys $s.settings }}{{ if hasKey $toml . }}{{ fail (printf "%s cannot have the setting %s, which the chart writes" $s.name .) }}{{ end }}{{ end }}
{{- $cluster := required "give the cluster file, with --set-file clusterFile=cluster.toml" .Values.clusterFile }}
{{- $files := dict "settings.toml" (merge $toml $s.settings | toToml) "cluster.toml" $cluster }}
{{- if eq $s.task "found" }}
  {{- /* A founding cluster file is the draft and its signatures. */}}
  {{- $signed := trimPrefix "\ufeff" $cluster | fromToml }}
  {{- $_ := set $files "draft.toml" (omit $signed "signature" | toToml) }}
  {{- range $i, $signature := required "clusterFile is not a file that tallylog setup finish wrote" $signed.signature }}
    {{- $_ := set $files (printf "signature-%d.toml" $i) (toToml $signature) }}
  {{- end }}
{{- end }}
{{- toYaml $files }}
{{- end }}

{{/* It is empty for a server that needs none. */}}
{{- define "tallylog.s3Secret" -}}
{{- $reads := and (has .server.role (list "voter" "store")) (or .server.settings.archive (.Values.voter.settings).archive) }}
{{- if or .server.to $reads }}{{ required (printf "%s needs the value s3Secret" .server.name) .Values.s3Secret }}{{ end }}
{{- end }}
