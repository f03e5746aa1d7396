# Replace the image with one that has PyTorch, the wheel and your script. Then:
#   taketurns keygen | kubectl create secret generic train-key --from-file=key=/dev/stdin
#   kubectl apply -f train.yaml
apiVersion: v1
kind: Service
metadata:
  name: train
spec:
  clusterIP: None # Ranks must reach each other's own addresses.
  publishNotReadyAddresses: true
  selector:
    job-name: train
---
apiVersion: batch/v1
kind: Job
metadata:
  name: train
spec:
  completionMode: Indexed
  completions: 2
  parallelism: 2
  backoffLimit: 0
  template:
    spec:
      subdomain: train
      restartPolicy: Never
      securityContext:
        fsGroup: 1000 # This lets a user other than root read the key.
      containers:
        - name: train
          image: registry.example.com/train:latest
          command: [torchrun, --nnodes=2, --node-rank=$(INDEX), --master-addr=train-0.train, train.py]
          env:
            - name: INDEX
              valueFrom:
                fieldRef:
                  fieldPath: metadata.annotations['batch.kubernetes.io/job-completion-index']
            - { name: TAKETURNS_KEY_FILE, value: /etc/taketurns/key }
            - { name: TAKETURNS_STATUS_DIR, value: /var/lib/taketurns }
            # These and the GPU are for NCCL. A job on CPUs names the backend "taketurns" instead.
            - { name: NCCL_NET_PLUGIN, value: taketurns }
            - { name: NCCL_NET, value: Taketurns }
          resources:
            # With the static CPU manager, whole cores give the pod a cpuset, which suits the transport best.
            limits: { cpu: 8, memory: 32Gi, nvidia.com/gpu: 1 }
          volumeMounts:
            - { name: key, mountPath: /etc/taketurns, readOnly: true }
            - { name: status, mountPath: /var/lib/taketurns }
      volumes:
        - name: key
          secret: { secretName: train-key, defaultMode: 0440 }
        # To see all the ranks at once, use a volume that the pods share.
        - name: status
          emptyDir: {}
