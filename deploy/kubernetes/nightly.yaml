# Ranks the links every night. The job and its output are named after the Kubernetes Job, which all of its pods
# share, so a pod that replaces a lost one follows the same job and does not start a second.
apiVersion: batch/v1
kind: CronJob
metadata:
  name: lockstep-nightly
spec:
  schedule: 0 2 * * *
  timeZone: Etc/UTC
  concurrencyPolicy: Forbid
  jobTemplate:
    spec:
      template:
        metadata:
          labels: {app.kubernetes.io/component: client}
        spec:
          restartPolicy: Never
          # A client has nothing to finish, and as a container's first process it ignores SIGTERM.
          terminationGracePeriodSeconds: 1
          automountServiceAccountToken: false
          enableServiceLinks: false
          securityContext:
            runAsNonRoot: true
            seccompProfile: {type: RuntimeDefault}
          initContainers:
            - &client
              name: submit
              image: lockstep
              args:
                - submit
                - pagerank
                - --store=$(STORE)
                - --job-id=$(JOB_NAME)
                - --input=$(NIGHTLY_INPUT)
                - --output=$(NIGHTLY_OUTPUTS)/$(JOB_NAME)
              envFrom:
                - configMapRef: {name: lockstep}
                - secretRef: {name: lockstep-store}
              env:
                - name: JOB_NAME
                  valueFrom: {fieldRef: {fieldPath: "metadata.labels['batch.kubernetes.io/job-name']"}}
              resources:
                requests: {cpu: 100m, memory: 256Mi}
                limits: {memory: 256Mi}
              securityContext:
                allowPrivilegeEscalation: false
                readOnlyRootFilesystem: true
                capabilities: {drop: [ALL]}
          containers:
            - <<: *client
              name: wait
              args: [wait, $(JOB_NAME), --store=$(STORE)]
