#!/usr/bin/env bash
# Exports one shard of a freeze per task of a Slurm array, as PREFIX.00001.bcf and so on.
# Usage: sbatch --array=1-N export_shard.sh FREEZE N PREFIX [OPTION...]
#SBATCH --cpus-per-task=8
#SBATCH --mem=8G
set -euo pipefail

fidelis view --freeze "$1" --shard "$SLURM_ARRAY_TASK_ID/$2" \
  -o "$3.$(printf %05d "$SLURM_ARRAY_TASK_ID").bcf" "${@:4}"
